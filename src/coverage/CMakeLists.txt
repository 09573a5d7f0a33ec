add_module(coverage MODULES history protocol PACKAGES libxxhash)
