add_module(MODULES collector/api collector/measurement)
