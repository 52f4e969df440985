# Prometheus rules for peers that are scraped as the job "mosaic". `mosaic status` says what to do about each.
groups:
  - name: mosaic
    rules:
      - alert: MosaicPeerDown
        expr: up{job="mosaic"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The peer at {{ $labels.instance }} does not answer."}
      - alert: MosaicUnavailable
        expr: mosaic_health{state="unavailable"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Searches or publishes fail at {{ $labels.instance }}. Run mosaic status there."}
      - alert: MosaicDegraded
        expr: max(mosaic_health{state="degraded"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A peer is slow, full or gone. mosaic status names it."}
      - alert: MosaicFewCopies
        expr: min(mosaic_fewest_copies) < 3
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Some data has only {{ $value }} live copies. Stop no peer."}
      - alert: MosaicDiskFilling
        expr: mosaic_disk_bytes / (mosaic_disk_bytes + mosaic_disk_room_bytes) > 0.7
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The peer at {{ $labels.instance }} is running out of room."}
      # It lasts until the peer is restarted. An increase would miss what a peer finds before its first scrape.
      - alert: MosaicDiskDamage
        expr: mosaic_disk_damage_total > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returned damaged data."}
      - alert: MosaicBusy
        expr: >
          sum(rate(mosaic_http_requests_total{route="/v1/search", code="503"}[5m]))
          / sum(rate(mosaic_http_requests_total{route="/v1/search"}[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of searches are answered busy."}
      - alert: MosaicSlowSearches
        expr: >
          histogram_quantile(0.99,
          sum by (le) (rate(mosaic_http_request_duration_seconds_bucket{route="/v1/search"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "One search in a hundred takes over {{ $value | humanizeDuration }}."}
