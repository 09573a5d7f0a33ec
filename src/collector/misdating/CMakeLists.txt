add_module(MODULES collector/pipeline PACKAGES libxxhash)
