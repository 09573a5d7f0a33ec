add_module(MODULES collector/billing collector/capacity collector/query collector/replication
                   common/net)
