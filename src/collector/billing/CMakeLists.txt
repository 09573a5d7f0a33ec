add_module(MODULES collector/api collector/measurement collector/merge collector/misdating common/formats
           PACKAGES libxxhash absl_flat_hash_map absl_time)
