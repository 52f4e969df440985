#pragma once

#include <memory>
#include <mutex>
#include <shared_mutex>

namespace mosaic {

// Lets other threads read an object of the peer's thread. That thread reads it freely, and changes it only while it
// holds a `Recall`. Declare the lender after the object.
template <typename T>
class Lender {
  struct Shared {
    // Keeps new readers out while the owner waits, so that it waits for one read at most.
    std::mutex turnstile;
    std::shared_mutex readers;
    const T* object = nullptr;
  };

 public:
  // For any thread. It may outlive the lender.
  class Loan {
   public:
    // Calls `reader` with the object, unless that is gone. The owner may be waiting, so keep it short.
    template <typename Reader>
    void read(Reader reader) const {
      shared_->turnstile.lock();
      const std::shared_lock lock(shared_->readers);
      shared_->turnstile.unlock();
      if (shared_->object != nullptr) {
        reader(*shared_->object);
      }
    }

   private:
    friend class Lender;
    explicit Loan(std::shared_ptr<Shared> shared) : shared_(std::move(shared)) {}

    std::shared_ptr<Shared> shared_;
  };

  // Waits for the reads that have begun, and holds up others. Recalls nest. Do not keep one across a `co_await`.
  class [[nodiscard]] Recall {
   public:
    explicit Recall(Lender& lender) : lender_(lender) {
      if (lender_.recalls_++ == 0) {
        const std::lock_guard closed(lender_.shared_->turnstile);
        lender_.shared_->readers.lock();
      }
    }
    Recall(const Recall&) = delete;
    Recall& operator=(const Recall&) = delete;
    ~Recall() {
      if (--lender_.recalls_ == 0) {
        lender_.shared_->readers.unlock();
      }
    }

   private:
    Lender& lender_;
  };

  explicit Lender(const T& object) { shared_->object = &object; }
  Lender(const Lender&) = delete;
  Lender& operator=(const Lender&) = delete;
  ~Lender() {
    const Recall last(*this);
    shared_->object = nullptr;
  }

  Loan lend() const { return Loan(shared_); }

 private:
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  int recalls_ = 0;
};

}  // namespace mosaic
