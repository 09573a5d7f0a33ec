add_module(MODULES collector/api collector/merge common/formats PACKAGES libxxhash absl_time)
