add_module(MODULES collector/api collector/index collector/measurement
           TEST_MODULES router/measurement)
