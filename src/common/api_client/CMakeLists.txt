add_module(MODULES common/api)
