add_module(MODULES common/flow common/topology LIBRARIES protobuf::libprotobuf-lite)
