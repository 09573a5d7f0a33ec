add_module(MODULES collector/billing collector/capacity collector/misdating collector/query
                   collector/compaction collector/revisions collector/top collector/totals common/net
           TEST_MODULES admin/publish)
