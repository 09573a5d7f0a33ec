add_module(planner MODULES base formats topology PACKAGES clp)
