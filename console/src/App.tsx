import { useMutation } from "@tanstack/react-query";
import { Link, Route, Switch, useLocation } from "wouter";
import { announceLogout, needsLogin } from "./api/account";
import { post, problemOf } from "./api/client";
import { useOverview } from "./api/hooks";
import type { Overview } from "./api/types";
import { EditorPage } from "./editor/EditorPage";
import { exact, moment, plural } from "./format";
import { Login } from "./Login";
import { Empty, ProblemNote } from "./parts/Notes";
import { QueriesPage } from "./queries/QueriesPage";
import { QueryPage } from "./queries/QueryPage";
import { TablesPage } from "./tables/TablesPage";
import { WorkersPage } from "./workers/WorkersPage";

const PAGES = { Queries: "/", Editor: "/editor", Workers: "/workers", Tables: "/tables" };

export function App() {
  const { data: overview, error, dataUpdatedAt } = useOverview();
  if (needsLogin(error)) return <Login />;
  if (!overview) return <main>{error && <ProblemNote problem={problemOf(error)} />}</main>;
  return (
    <>
      <TopBar overview={overview} reachable={!error} />
      {error && (
        <Notice
          message={`What is shown may be old: the last answer came at ${moment(dataUpdatedAt)}.`}
          cause={error}
        />
      )}
      <Switch>
        <Route path="/" component={QueriesPage} />
        <Route path="/queries" component={QueriesPage} />
        <Route path="/queries/:id">
          {({ id }) => <QueryPage key={id} id={Number(id.replace(/^q/, ""))} />}
        </Route>
        <Route path="/editor" component={EditorPage} />
        <Route path="/workers" component={WorkersPage} />
        <Route path="/tables" component={TablesPage} />
        <Route>
          <Empty title="There is no such page." />
        </Route>
      </Switch>
    </>
  );
}

/** A problem of the whole console, above whichever page is shown. */
function Notice({ message, cause }: { message: string; cause: Error }) {
  return (
    <div className="notice">
      <ProblemNote problem={{ message, detail: problemOf(cause).message }} />
    </div>
  );
}

function TopBar({ overview, reachable }: { overview: Overview; reachable: boolean }) {
  const [location] = useLocation();
  const here = location.startsWith("/queries") ? "/" : location;
  const logOut = useMutation({
    mutationFn: () => post("logout"),
    onSuccess: announceLogout,
  });
  const { workers_active: active, workers_in_trouble, workers_lost: lost } = overview;
  const troubles = Object.entries({ ...workers_in_trouble, lost: lost.length }).filter(
    ([, count]) => count > 0,
  );
  const health = !reachable || active === 0 ? "bad" : troubles.length > 0 ? "warn" : "good";
  return (
    <>
      <header className="top">
        <Link href="/" className="brand" title={`Version ${overview.version}`}>
          <img src="/icon.svg" alt="" />
          Pivotwell
        </Link>
        <nav>
          {Object.entries(PAGES).map(([name, path]) => (
            <Link key={path} href={path} aria-current={path === here ? "page" : undefined}>
              {name}
            </Link>
          ))}
        </nav>
        <Link href="/workers" className={`health ${health}`}>
          {reachable ? plural(active, "worker") : "The coordinator cannot be reached"}
          {reachable && troubles.map(([state, count]) => `, ${exact(count)} ${state}`)}
        </Link>
        {!overview.open && (
          <>
            <span className="muted">{overview.user}</span>
            <button type="button" onClick={() => logOut.mutate()}>
              {logOut.isPending ? "Logging out…" : "Log out"}
            </button>
          </>
        )}
      </header>
      {logOut.error && (
        <Notice
          message="The logout failed, so you may still be logged in. Try again."
          cause={logOut.error}
        />
      )}
    </>
  );
}
