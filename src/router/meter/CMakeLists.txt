add_module(MODULES router/sampling)
