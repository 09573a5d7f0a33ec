add_module(MODULES collector/billing collector/capacity collector/misdating collector/query
                   collector/replication common/net
           TEST_MODULES common/setup)
