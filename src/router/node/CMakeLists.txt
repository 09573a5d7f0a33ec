add_module(MODULES common/batch common/net common/upload router/live router/sampling)
