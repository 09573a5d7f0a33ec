#include "common/http/client.h"

#include <httplib.h>
#include <openssl/err.h>

#include <chrono>
#include <csignal>

#include "common/base/error.h"

namespace flowstitch {

HttpClient::HttpClient(const HttpClientOptions& options)
    : origin_("https://" + format_address(options.address)),
      client_(std::make_unique<httplib::SSLClient>(options.address.host, options.address.port,
                                                   options.tls.certificate_path,
                                                   options.tls.key_path)) {
  if (!client_->is_valid()) {
    throw InputError("cannot load certificate {} with key {}", options.tls.certificate_path,
                     options.tls.key_path);
  }
  // The library's own check compares an IP address without its length, and with uninitialized
  // bytes.
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(client_->ssl_context());
  const std::string& host = options.address.host;
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1 &&
      X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), host.size()) != 1) {
    throw InputError("{} is not a valid host name", host);
  }
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to the socket without MSG_NOSIGNAL.
  client_->set_ca_cert_path(options.tls.authority_path);
  client_->set_bearer_token_auth(options.bearer_token);
  client_->set_connection_timeout(std::chrono::microseconds(options.connect_timeout_us));
  client_->set_read_timeout(std::chrono::microseconds(options.read_timeout_us));
  client_->set_write_timeout(std::chrono::microseconds(options.read_timeout_us));
  client_->set_keep_alive(true);
  client_->set_tcp_nodelay(true);
}

HttpClient::~HttpClient() = default;

void HttpClient::abort_request() { client_->stop(); }

HttpResponse HttpClient::send_request(const HttpRequest& request, const HttpBodySink& sink) {
  httplib::Request message;
  message.method = request.method;
  message.path = request.parameters.empty()
                     ? request.path
                     : httplib::append_query_params(
                           request.path, {request.parameters.begin(), request.parameters.end()});
  message.body = request.body;
  if (!request.body.empty()) message.set_header("Content-Type", request.content_type);

  HttpResponse response;
  std::exception_ptr sink_exception;
  message.response_handler = [&](const httplib::Response& head) {
    response.status = head.status;
    return true;
  };
  message.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    if (!sink || response.status != 200) {
      response.body.append(data, size);
      return true;
    }
    try {
      sink({data, size});
    } catch (...) {
      sink_exception = std::current_exception();
    }
    return !sink_exception;
  };

  ERR_clear_error();  // SSL_get_error needs an empty queue, and the library never clears it.
  const httplib::Result result = client_->send(message);
  if (sink_exception) std::rethrow_exception(sink_exception);
  if (!result) {
    const long verify_result = client_->get_openssl_verify_result();
    throw UnavailableError("{} {}{} failed: {}", request.method, origin_, request.path,
                           verify_result == X509_V_OK
                               ? httplib::to_string(result.error())
                               : X509_verify_cert_error_string(verify_result));
  }
  response.status = result->status;
  response.headers.assign(result->headers.begin(), result->headers.end());
  return response;
}

}  // namespace flowstitch
