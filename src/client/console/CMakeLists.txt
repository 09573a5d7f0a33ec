add_module(MODULES common/api common/formats)
