add_module(MODULES collector/measurement common/protocol)
