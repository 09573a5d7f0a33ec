add_module(MODULES common/base)
