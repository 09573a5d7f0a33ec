add_module(MODULES common/flow router/memory)
