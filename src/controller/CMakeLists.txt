add_module(controller MODULES etcd planner protocol upload versions)
