add_module(net MODULES config protocol PACKAGES openssl cpp-httplib prometheus-cpp-core)
