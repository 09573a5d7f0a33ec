add_module(MODULES collector/rows common/protocol PACKAGES libxxhash
           TEST_MODULES collector/index)
