// These packages ship no type declarations.
declare module "corestore";
declare module "pull-stream";
declare module "secret-stack";
declare module "ssb-*";
