add_module(MODULES collector/runs common/batch TEST_MODULES common/clock common/upload)
