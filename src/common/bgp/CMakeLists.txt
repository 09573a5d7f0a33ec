add_module(MODULES common/batch common/protocol common/rows PACKAGES absl_flat_hash_map libxxhash libzstd
           LIBRARIES protobuf::libprotobuf-lite)
