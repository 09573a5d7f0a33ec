add_module(MODULES collector/replication TEST_MODULES collector/index)
