add_module(setup MODULES config formats)
