add_module(MODULES common/batch common/protocol router/capture router/memory)
