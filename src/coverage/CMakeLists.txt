add_module(coverage MODULES history merge protocol PACKAGES libxxhash)
