add_module(MODULES common/batch common/revision common/upload router/live router/sampling)
