add_module(console MODULES api)
