// A static program runs on any Linux, whose shared libraries may be of any age and whose files may be anywhere.
#include <nss.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <cstdlib>
#include <initializer_list>

namespace {

// glibc and OpenSSL would load the modules that the host's settings name, which were built for the host's own glibc.
void load_no_modules() {
  __nss_configure_lookup("hosts", "files dns");
  __nss_configure_lookup("passwd", "files");
  __nss_configure_lookup("services", "files");
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
}

// libcurl was built with the place where Debian, Alpine and Arch keep their TLS roots. The others are Fedora's and
// SUSE's.
void find_tls_roots() {
  if (access("/etc/ssl/certs/ca-certificates.crt", R_OK) == 0) return;
  for (const char* file : {"/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem", "/etc/ssl/ca-bundle.pem"}) {
    if (access(file, R_OK) == 0) setenv("SSL_CERT_FILE", file, 0);  // NOLINT(concurrency-mt-unsafe): before main.
  }
}

[[gnu::constructor]] void suit_the_host() {
  load_no_modules();
  find_tls_roots();
}

}  // namespace
