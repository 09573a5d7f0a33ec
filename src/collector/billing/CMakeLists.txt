add_module(MODULES collector/api collector/index collector/measurement collector/misdating
                   common/formats
           PACKAGES libxxhash absl_flat_hash_map absl_time)
