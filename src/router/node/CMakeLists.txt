add_module(MODULES common/batch common/igp common/revision common/timeline common/upload router/live router/sampling
           PACKAGES libxxhash)
