add_module(MODULES collector/history PACKAGES libxxhash)
