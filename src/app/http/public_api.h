#pragma once

#include <string>
#include <vector>

#include "app/http/allowances.h"
#include "app/http/api.h"

namespace mosaic::app {

// A page's URL as browsers give it in `Origin`, or "*". Throws std::runtime_error.
std::string origin_of(std::string_view url);

// The part of the interface that is open to anyone: searches, an image's listings, thumbnails, profiles and the search
// page.
class PublicApi final : public HttpService {
 public:
  static HttpLimits limits(size_t most_connections);

  // Pages of these `origins` may use it too. The rate is each visitor's.
  PublicApi(Api& api, Clock& clock, std::vector<std::string> origins, double searches_a_second)
      : api_(api), origins_(std::move(origins)), allowances_(clock, searches_a_second) {}

  Outcome<BodyLimit> screen(HttpRequest& request) override;
  Task<HttpResponse> answer(HttpRequest request) override;
  void note_busy(const HttpRequest& request) override { api_.note_busy(request); }
  std::string common_headers(std::string_view origin) const override;

 private:
  // The one of `origins_` that covers it, or else empty.
  std::string_view permission_for(std::string_view origin) const;

  Api& api_;
  std::vector<std::string> origins_;
  Allowances allowances_;
  size_t searches_ = 0;
};

}  // namespace mosaic::app
