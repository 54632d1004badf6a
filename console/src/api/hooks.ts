// What the pages read, and how often. Nothing is asked for while the tab is hidden.

import { keepPreviousData, QueryClient, useMutation, useQuery } from "@tanstack/react-query";
import { admit } from "./account";
import { get, post, select } from "./client";
import type { Overview, Query, QueryDetail } from "./types";

export const cache = new QueryClient({
  defaultOptions: {
    queries: { retry: false, networkMode: "always" },
    mutations: { networkMode: "always" },
  },
});

export const isActive = (query: Query) => query.state === "queued" || query.state === "running";

export const useOverview = () =>
  useQuery({
    queryKey: ["overview"],
    queryFn: () => get<Overview>("overview").then(admit),
    refetchInterval: (read) => (read.state.data ? 2000 : false),
    refetchOnWindowFocus: false,
  });

export const useQueryList = (show: string, search: string) =>
  useQuery({
    queryKey: ["queries", show, search],
    queryFn: () => get<Query[]>(`queries?${new URLSearchParams({ show, search })}`),
    refetchInterval: search ? 5000 : 1000,
    placeholderData: keepPreviousData,
  });

export const useQueryDetail = (id: number | null) =>
  useQuery({
    queryKey: ["query", id],
    queryFn: () => get<QueryDetail>(`queries/${id}`),
    enabled: id !== null,
    refetchInterval: ({ state: { data } }) => {
      if (!data) return false;
      const unsettled = !data.picture || data.picture.timeline.attempts.some(isRunning);
      return isActive(data.query) ? 400 : unsettled && 2000;
    },
  });

const isRunning = (attempt: { outcome: string }) => attempt.outcome === "running";

export const useSelect = <T>(sql: string, everyMs: number | false = false) =>
  useQuery({ queryKey: ["sql", sql], queryFn: () => select<T>(sql), refetchInterval: everyMs });

export const useCancel = (id: number) =>
  useMutation({
    mutationFn: () => post(`queries/${id}/cancel`),
    onSuccess: () => cache.invalidateQueries(),
  });
