add_module(MODULES common/batch common/revision common/timeline common/upload router/live router/sampling
           PACKAGES libxxhash)
