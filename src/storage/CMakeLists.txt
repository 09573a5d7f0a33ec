add_module(storage MODULES protocol PACKAGES libxxhash)
