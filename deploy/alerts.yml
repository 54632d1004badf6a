# Prometheus alerting rules. docs/monitoring.md has the jobs that scrape the nodes.
groups:
  - name: pivotwell
    rules:
      - alert: PivotwellNodeDown
        expr: up{job=~"pivotwell.*"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} does not answer. Queries go on without it."
      - alert: PivotwellWithoutWorkers
        expr: pivotwell_workers{state="active"} == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} has no active worker, so its queries will fail."
      - alert: PivotwellQueueing
        expr: pivotwell_queries_queued > 0
        for: 15m
        annotations:
          summary: Queries have been waiting for admission for a while. Add workers.
      - alert: PivotwellSchedulerBehind
        expr: pivotwell_scheduler_lag_seconds > 0.5
        for: 2m
        annotations:
          summary: "The scheduler of {{ $labels.instance }} cannot keep up. Add a coordinator."
      - alert: PivotwellBrokenLink
        expr: rate(pivotwell_worker_attempts_total{outcome="unreadable"}[5m]) > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} keeps failing to read from other workers."
      - alert: PivotwellUnderReplicated
        expr: pivotwell_files_under_replicated > 0
        for: 1h
        annotations:
          summary: Repair has not caught up. Look for full disks, or too few workers.
      - alert: PivotwellCatalogBehind
        expr: pivotwell_workers{state="ahead of the catalog"} > 0
        annotations:
          summary: The catalog is older than the stored files, so none are served.
      - alert: PivotwellWorkerInTrouble
        expr: pivotwell_workers{state=~"lost|silent|slow|cut off"} > 0
        for: 2m
        annotations:
          summary: "A worker is {{ $labels.state }}. system.workers says which, and since when."
      - alert: PivotwellDiskFailed
        expr: pivotwell_workers{state="disk failed"} > 0
        annotations:
          summary: A worker cannot list its disk, so its copies do not count.
      - alert: PivotwellDiskFilling
        expr: pivotwell_worker_disk_used_bytes / pivotwell_worker_disk_budget_bytes > 0.85
        for: 15m
        annotations:
          summary: "{{ $labels.instance }} has little room left for spills and stored tables."
      - alert: PivotwellBackupOld
        expr: pivotwell_backup_age_seconds > 26 * 3600
        for: 1h
        annotations:
          summary: No BACKUP CLUSTER has succeeded for over a day.
