add_module(MODULES common/flow router/capture router/memory router/sketch)
