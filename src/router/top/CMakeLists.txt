add_module(MODULES common/protocol router/capture router/sketch)
