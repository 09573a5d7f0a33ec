add_module(MODULES common/protocol TEST_MODULES router/measurement)
