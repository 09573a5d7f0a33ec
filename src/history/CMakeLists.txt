add_module(history MODULES base topology protocol)
