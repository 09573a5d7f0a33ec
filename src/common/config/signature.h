// Verifies an authority's signature, and encrypts for a node's key.
#pragma once

#include <string>
#include <string_view>

namespace flowstitch {

// ECDSA with SHA-256.
bool is_valid_signature(std::string_view bytes, std::string_view signature,
                        const std::string& authority_path);

// Returns CMS EnvelopedData in DER, which only the certificate's private key decrypts.
std::string encrypt_bytes(std::string_view bytes, const std::string& certificate_path);
// Throws Error if `envelope` was encrypted for another key.
std::string decrypt_bytes(std::string_view envelope, const std::string& key_path);

}  // namespace flowstitch
