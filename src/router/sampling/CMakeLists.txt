add_module(MODULES common/batch common/protocol router/capture router/edge router/floods router/measurement router/top)
