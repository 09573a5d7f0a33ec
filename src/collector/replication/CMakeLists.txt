add_module(MODULES common/batch TEST_MODULES common/clock common/upload)
