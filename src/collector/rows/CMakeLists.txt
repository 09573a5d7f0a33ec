add_module(MODULES common/batch common/rows)
