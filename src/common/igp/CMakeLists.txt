add_module(MODULES common/formats)
