add_module(MODULES common/batch common/protocol router/capture router/floods router/measurement router/top)
