#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace mosaic::dht {

class ProofRun;
class Reads;

// Spares one request's reads their confirmations, if their service `may_be_proven`. Holders answer at once by their
// leases, and this shows afterwards that those were still running when it was made. It is right if one of the machines
// that it counts has had a running clock for KeeperTime::kMemory. See docs/proofs.md. It must not outlive the Reads.
class ReadProof {
 public:
  // Make it as soon as the request has begun, and no sooner. It asks another region for the time.
  explicit ReadProof(Reads& reads);
  ReadProof(const ReadProof&) = delete;
  ReadProof& operator=(const ReadProof&) = delete;
  ~ReadProof();

  // Call it once, when the last read has ended. If false, no answer may be used: read again without a proof.
  Task<bool> holds(Time deadline);

 private:
  friend class ReadSession;
  std::shared_ptr<ProofRun> run_;
};

}  // namespace mosaic::dht
