add_module(MODULES common/api LIBRARIES protobuf::libprotobuf-lite)
