add_module(MODULES common/storage)
