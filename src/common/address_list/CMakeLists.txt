add_module(MODULES common/batch common/formats PACKAGES absl_strings libmaxminddb)
