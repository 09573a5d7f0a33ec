add_module(api MODULES config history http PACKAGES cpp-httplib openssl absl_time)
