add_module(MODULES common/batch)
