add_module(net MODULES config http protocol PACKAGES openssl cpp-httplib prometheus-cpp-core)
