#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>

namespace mosaic::search {

// Why a request got no answer. The kinds are the error codes that users see.
struct Failure {
  enum class Kind : uint8_t {
    busy,
    bad_request,
    too_large,
    unsupported_type,
    no_features,
    unauthorized,
    forbidden,
    not_found,
  };

  Kind kind = Kind::busy;
  // What is wrong and what to do.
  std::string message;
  // Of a write that was refused for it: the version of a listing, or of its end, that the client has not seen.
  std::string unseen_version{};
  bool unseen_is_ending = false;
  // With `not_found`: it says nothing of any image.
  bool is_unknown_route = false;
};

inline Failure bad_request(std::string message) { return {Failure::Kind::bad_request, std::move(message)}; }

// A value, or the failure in its place.
template <typename T>
class Outcome {
 public:
  Outcome(T value) : state_(std::move(value)) {}            // NOLINT(google-explicit-constructor)
  Outcome(Failure failure) : state_(std::move(failure)) {}  // NOLINT(google-explicit-constructor)

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() { return std::get<T>(state_); }
  const T& operator*() const { return std::get<T>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Failure& failure() const { return std::get<Failure>(state_); }

 private:
  std::variant<T, Failure> state_;
};

}  // namespace mosaic::search
