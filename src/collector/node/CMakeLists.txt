add_module(MODULES collector/billing collector/capacity collector/misdating collector/query
                   collector/compaction collector/top common/net
           TEST_MODULES admin/publish)
