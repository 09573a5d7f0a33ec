add_module(controller MODULES planner protocol versions)
