add_module(MODULES router/node testbed/traffic)
