add_module(controller MODULES planner protocol upload versions)
