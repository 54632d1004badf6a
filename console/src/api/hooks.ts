// What the pages read, and how often. A hidden tab only asks whether its login still holds.

import { keepPreviousData, QueryClient, useMutation, useQuery } from "@tanstack/react-query";
import { admit, refuse } from "./account";
import { get, post, select, timeout } from "./client";
import type { Overview, Query, QueryDetail } from "./types";

export const cache = new QueryClient({
  defaultOptions: {
    queries: { retry: false, networkMode: "always" },
    mutations: { networkMode: "always" },
  },
});

export const isActive = (query: Query) => ["queued", "running", "parked"].includes(query.state);

/** The overview costs the coordinator little, so it is the first to tell of one that hangs. */
const OVERVIEW_TIMEOUT_MS = 15_000;

export const useOverview = () =>
  useQuery({
    queryKey: ["overview"],
    queryFn: () => get<Overview>("overview", timeout(OVERVIEW_TIMEOUT_MS)).then(admit, refuse),
    refetchInterval: (read) => !!read.state.data && (document.hidden ? 60_000 : 2000),
    refetchIntervalInBackground: true,
    refetchOnWindowFocus: (read) => !!read.state.data,
  });

/** The list is that of an earlier `choice` until the new one has arrived. */
export function useQueryList(show: string, search: string) {
  const choice = `${new URLSearchParams({ show, search })}`;
  return useQuery({
    queryKey: ["queries", choice],
    queryFn: async () => ({ choice, queries: await get<Query[]>(`queries?${choice}`) }),
    refetchInterval: search ? 5000 : 1000,
    placeholderData: keepPreviousData,
  });
}

/** No end is sure to be the last word: a write can be rolled back, and an export published late. */
export const useQueryDetail = (id: number | null) =>
  useQuery({
    queryKey: ["query", id],
    queryFn: () => get<QueryDetail>(`queries/${id}`),
    enabled: id !== null,
    refetchInterval: ({ state: { data } }) => (data && isActive(data.query) ? 400 : 2000),
  });

/** Follows a query until it ends, for a row that is still shown and that the list no longer has. */
export const useUnlistedQuery = (id: number, enabled: boolean) =>
  useQuery({
    queryKey: ["unlisted", id],
    queryFn: async () => (await get<QueryDetail>(`queries/${id}`)).query,
    enabled,
    refetchInterval: ({ state: { data } }) => (!data || isActive(data)) && 1000,
  });

export const useSelect = <T>(sql: string, everyMs: number | false = false) =>
  useQuery({
    queryKey: ["sql", sql],
    queryFn: () => select<T>(sql, timeout()),
    refetchInterval: everyMs,
  });

export const useCancel = (id: number) =>
  useMutation({
    mutationFn: () => post(`queries/${id}/cancel`),
    onSuccess: () => cache.invalidateQueries(),
  });
