add_module(MODULES collector/billing collector/query collector/replication common/net)
