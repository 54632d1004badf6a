import { useMutation, useQuery } from "@tanstack/react-query";
import { announceLogin } from "./api/account";
import { get, post, problemOf } from "./api/client";
import { cache } from "./api/hooks";
import { ProblemNote } from "./parts/Notes";

export function Login() {
  const logIn = useMutation({
    mutationFn: (form: FormData) => post("login", Object.fromEntries(form)),
    // Whatever the last user was shown is forgotten.
    onSuccess: () => {
      announceLogin();
      return cache.resetQueries();
    },
  });
  const sso = useQuery({ queryKey: ["sso"], queryFn: () => get<boolean>("sso") });
  return (
    <form
      className="card login"
      onSubmit={(event) => {
        event.preventDefault();
        logIn.mutate(new FormData(event.currentTarget));
      }}
    >
      <h1 className="brand">
        <img src="/icon.svg" alt="" />
        Pivotwell
      </h1>
      <p className="muted">Log in as you do from your SQL client.</p>
      <label>
        User
        <input name="user" autoComplete="username" required />
      </label>
      <label>
        Password
        <input name="password" type="password" autoComplete="current-password" required />
      </label>
      {logIn.error && <ProblemNote problem={problemOf(logIn.error)} />}
      <button type="submit" className="primary" disabled={logIn.isPending}>
        Log in
      </button>
      {sso.data && (
        <button type="button" onClick={() => window.location.assign("/sso/start")}>
          Use single sign-on
        </button>
      )}
    </form>
  );
}
