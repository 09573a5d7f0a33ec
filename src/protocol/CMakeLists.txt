add_module(protocol MODULES base topology LIBRARIES protobuf::libprotobuf-lite)
