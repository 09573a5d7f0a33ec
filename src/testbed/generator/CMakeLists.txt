add_module(MODULES testbed/oracle)
