add_module(
  MODULES collector/delivery collector/history collector/measurement collector/pipeline common/storage common/versions
  PACKAGES libxxhash absl_flat_hash_map absl_node_hash_map absl_node_hash_set)
