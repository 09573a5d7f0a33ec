add_module(MODULES common/protocol)
