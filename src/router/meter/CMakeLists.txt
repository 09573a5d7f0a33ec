add_module(MODULES common/rows router/sampling)
