add_module(MODULES router/capture testbed/scenario)
