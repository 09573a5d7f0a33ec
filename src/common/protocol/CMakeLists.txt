add_module(MODULES common/topology LIBRARIES protobuf::libprotobuf-lite)
