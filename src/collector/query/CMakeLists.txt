add_module(MODULES collector/api collector/measurement collector/query/request
           TEST_MODULES router/measurement)
