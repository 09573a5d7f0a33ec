add_module(MODULES common/batch common/protocol router/capture router/measurement router/top)
