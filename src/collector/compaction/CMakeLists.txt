add_module(MODULES collector/replication)
