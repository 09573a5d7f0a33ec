add_module(MODULES common/net TEST_MODULES common/setup)
