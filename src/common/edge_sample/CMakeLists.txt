add_module(MODULES common/protocol common/flow PACKAGES libxxhash)
