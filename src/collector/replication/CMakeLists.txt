add_module(MODULES collector/runs common/batch common/edge_sample TEST_MODULES common/clock common/upload)
