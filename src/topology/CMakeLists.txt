add_module(topology MODULES base)
