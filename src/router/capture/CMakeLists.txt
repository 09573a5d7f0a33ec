add_module(MODULES common/flow)
