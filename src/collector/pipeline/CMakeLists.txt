add_module(MODULES common/protocol PACKAGES libxxhash)
