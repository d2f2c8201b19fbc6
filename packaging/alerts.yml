# Example Prometheus alerts for Plantain routers. They expect the scrape job to be named "plantain".
# The annotations `router` and `link` give the operator's names, where the router exports them.
groups:
  - name: plantain
    rules:
      - alert: PlantainRouterDown
        expr: up{job="plantain"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: PlantainDuplicateId
        expr: plantain_duplicate_id == 1
        labels: {severity: critical}
        annotations:
          summary: "Another router uses the id of {{ $labels.instance }}"
          router: &router >-
            {{ range printf "plantain_router_info{instance=%q}" $labels.instance | query }}{{ .Labels.name }}{{ end }}

      - alert: PlantainRoutersUnreachable
        expr: plantain_routers_reachable < max_over_time(plantain_routers_reachable[1h])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches fewer routers than it did in the last hour"
          router: *router

      - alert: PlantainLinkNotUp
        expr: plantain_link_status{status="up"} == 0 unless ignoring(status) plantain_link_drained == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Port {{ $labels.port }} of {{ $labels.instance }} is down or costed out"
          router: *router
          link: &link >-
            {{ range printf "plantain_link_info{instance=%q,port=%q}" $labels.instance $labels.port | query -}}
            to {{ .Labels.neighbor }}{{ with .Labels.description }} ({{ . }}){{ end }}{{ end }}

      - alert: PlantainLinkFlapping
        expr: increase(plantain_link_downs_total[10m]) + increase(plantain_link_costed_out_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "Port {{ $labels.port }} of {{ $labels.instance }} keeps failing"
          router: *router
          link: *link

      - alert: PlantainDatagramsRefused
        expr: rate(plantain_control_rejected_total{reason=~"bad_tag|unknown_key|unknown_sender|wrong_neighbor|old_release|relayed|wrong_version"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses datagrams ({{ $labels.reason }}); its log names the sender"
          router: *router

      - alert: PlantainPacketsDropped
        expr: >
          sum without (reason) (rate(plantain_packets_dropped_total{reason=~"trail|no_route|no_prefix|unreachable|restarting|port_down|hop_limit"}[5m]))
          > 0.001 * sum without (port) (rate(plantain_link_sent_packets_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 0.1% of its packets for want of a route"
          description: "`plantain show drops` there gives examples, and `plantain show events` the cause."
          router: *router

      # Any reason without an alert of its own, queue_full and handed_back among them.
      - alert: PlantainPacketsLost
        expr: >
          rate(plantain_packets_dropped_total{reason!~"trail|no_route|no_prefix|unreachable|restarting|port_down|hop_limit|foreign_source"}[5m])
          > ignoring(reason) group_left 0.001 * (
            sum without (event) (rate(plantain_packets_total{event="delivered"}[5m]))
            + sum without (port) (rate(plantain_link_sent_packets_total[5m])))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops over 0.1% of its packets ({{ $labels.reason }})"
          router: *router

      - alert: PlantainHostLosesPackets
        expr: >
          rate(plantain_io_events_total{event=~"send_failed|delivery_failed|tun_malformed|underlay_refused"}[5m])
          > ignoring(event) group_left 0.001 * (
            sum without (event) (rate(plantain_packets_total{event="delivered"}[5m]))
            + sum without (port) (rate(plantain_link_sent_packets_total[5m])))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses over 0.1% of its packets to its host ({{ $labels.event }})"
          router: *router

      - alert: PlantainRoutesLeftOut
        expr: plantain_routes_left_out == 1 or plantain_routes_refused > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has routes that it cannot advertise or install"
          router: *router

      # A small customer's wrong prefix hides in any share of all traffic.
      - alert: PlantainSourcesRefused
        expr: rate(plantain_packets_dropped_total{reason="foreign_source"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses its customers' sources: a prefix is missing, or they are forged"
          router: *router

      - alert: PlantainLinkFull
        expr: >
          sum without (event) (rate(plantain_link_events_total{event="queue_drops"}[5m]))
          > 0.001 * rate(plantain_link_sent_packets_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Port {{ $labels.port }} of {{ $labels.instance }} is offered more than it carries"
          description: "`plantain plan --demands FILE --order-by capacity` names the upgrades that steer traffic round it."
          router: *router
          link: *link

      - alert: PlantainOverloaded
        expr: rate(plantain_io_events_total{event=~"socket_overflow|access_overflow|stale"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets more than it can forward"
          router: *router

      - alert: PlantainCannotSpread
        expr: plantain_destinations{disjoint_pair=~"impossible|undecided"} > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has one path to {{ $value }} routers that have two in the graph"
          description: "`plantain plan --routers-from FILE` names the upgrades that cure each pair."
          router: *router

      - alert: PlantainClassNotHonoured
        expr: plantain_class_destinations{status!~"honoured|legacy_ingress"} > 0
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} cannot honour DSCP {{ $labels.dscp }} to {{ $value }} routers"
          description: "`plantain show classes` names them, and says why."
          router: *router

      - alert: PlantainStandbyNotIdle
        expr: plantain_link_standby{state!="idle"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby link on port {{ $labels.port }} of {{ $labels.instance }} is {{ $labels.state }}"
          router: *router
          link: *link

      - alert: PlantainStarvedOfCpu
        expr: histogram_quantile(0.99, rate(plantain_beat_lateness_seconds_bucket[5m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU, so it floods and installs changes late"
          router: *router

      - alert: PlantainReloadUndone
        expr: plantain_reload_undone == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} undid a reload that nobody confirmed, and its files still hold it"
          router: *router

      - alert: PlantainStateFolderFailing
        expr: plantain_state_failures_total > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} could not use its state folder"
          router: *router

  # What customers get between two edge routers, in each class. It needs a scrape every 30 s or more often.
  - name: plantain-pairs
    interval: 1m
    rules:
      - record: pair:plantain:loss_ratio1m
        expr: >
          sum without (fate) (rate(plantain_pair_packets_total{fate="lost"}[1m]))
          / (sum without (fate) (rate(plantain_pair_packets_total{fate=~"lost|delivered"}[1m])) > 0)

      # Put your contract's limit here. A minute with no packet of known fate counts neither way.
      - record: pair:plantain:available1m
        expr: pair:plantain:loss_ratio1m <= bool 0.01

      - record: pair:plantain:availability30d
        expr: >
          sum_over_time(pair:plantain:available_minutes1h[30d]) / sum_over_time(pair:plantain:judged_minutes1h[30d])

      - alert: PlantainPairLosing
        expr: >
          sum without (fate) (rate(plantain_pair_packets_total{fate="lost"}[5m]))
          > 0.01 * sum without (fate) (rate(plantain_pair_packets_total{fate=~"lost|delivered"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Customers lose over 1% from {{ $labels.instance }} to {{ $labels.to }} in class {{ $labels.class }}"
          description: "`plantain show pairs` there has the figures, and `plantain show events` the cause."
          router: *router

  # So that a month is 720 samples.
  - name: plantain-pairs-hourly
    interval: 1h
    rules:
      - record: pair:plantain:available_minutes1h
        expr: sum_over_time(pair:plantain:available1m[59m59s])
      - record: pair:plantain:judged_minutes1h
        expr: count_over_time(pair:plantain:available1m[59m59s])
