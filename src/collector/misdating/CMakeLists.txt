add_module(MODULES collector/pipeline common/batch PACKAGES libxxhash)
